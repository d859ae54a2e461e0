"""Edge-case input text for every type, and for arguments with a syntax of their own."""

INT2 = "0 1 -1 2 3 5 7 -3 10 12 31 64 100 255 32767 -32768".split()
INT4 = INT2 + "1000 2024 65536 1000000 -999999 2147483647 -2147483648".split()
INT8 = INT4 + "4294967296 9007199254740993 9223372036854775807 -9223372036854775808".split()
FLOAT4 = ("0 -0 1 -1 0.5 1.5 2.5 -2.5 0.1 3.14159 100 1e6 1e-5 123456.7 16777216 33554450 1e10 "
          "3.4e38 1e-38 1e-45 NaN Infinity -Infinity").split()
FLOAT8 = FLOAT4 + ("1e15 1e23 0.30000000000000004 2147483647.5 9223372036854775807 1700000000.25 "
                   "1.7976931348623157e308 5e-324 59.9999999").split()
NUMERIC = ("0 0.00 1 1.0 -1 2 10 0.5 -0.5 1.5 2.5 0.1 0.001 3.14159 -2.718281828 99.995 1234.5678 "
           "9999 10000 0.99999 1.00001 1e-20 1e20 2147483647.5 9223372036854775807.4 -0.00012300 "
           "12345678901234567890.123456789 NaN Infinity -Infinity").split()
TEXT = ["", " ", "a", "A", "ab", "abc", "abc  ", "  abc", "abcabc", "Hello World", "a,b,,c", ",",
        "b", "é", "Straße", "ÀÉÎ õü", "日本語", "😀x", "it's", 'say "hi"', "back\\slash", "50%",
        "a_c", "line\nbreak", "\t", "123", "-4.50", "true", "NULL", "select", "foo bar-baz 9x"]
DATE = ["2000-01-01", "1999-12-31", "2024-02-29", "2023-01-31", "2021-01-03", "2020-12-31",
        "1970-01-01", "1900-03-01", "2024-03-10", "2024-11-03", "0001-01-01", "0001-12-31 BC",
        "0044-03-15 BC", "9999-12-31", "12345-06-07", "infinity", "-infinity"]
TIME = ["00:00", "24:00", "12:00", "23:59:59.999999", "01:02:03", "13:14:15.5", "02:30:00.0005"]
TIMESTAMP = DATE + ["2024-03-10 02:30", "2024-11-03 01:30", "2024-03-31 02:30:00.25",
                    "2024-10-27 02:30", "1999-12-31 23:59:59.999999", "1969-12-31 23:59:59.5",
                    "2027-01-07 19:45:07.123456", "1850-06-15 12:00", "2100-07-01 08:00"]
JSON = ["null", "true", "false", "0", "1", "1.0", "-2.50", "1e3", "12345678901234567890", '""',
        '"a"', '"é\\n\\u00e9\\ud83d\\ude00"', "[]", "{}", "[1, 2,3]", '["a", "b", null]',
        "[[1], 2]",
        '{"a": 1}', '{"b":2, "a":1, "a":3}', '{"a": {"b": [1, {"c": null}]}, "abc": "x"}',
        ' {"a" : [ ] , "" : {} } ', '[{"a": 1, "b": 2}, {"a": null}]', '{"ab": true, "b": "a"}']

VALUES = {
    "bool": ["true", "false"],
    "int2": INT2,
    "int4": INT4,
    "int8": INT8,
    "float4": FLOAT4,
    "float8": FLOAT8,
    "numeric": NUMERIC,
    "text": TEXT,
    "varchar": TEXT,
    "bpchar": TEXT,
    # In PostgreSQL only ASCII letters of a name have a case or a class; see docs/functions.md.
    "name": [text for text in TEXT if text.isascii()] + ["n" * 70],
    "bytea": ["", "abc", "a", "\\x00", "\\x00ff10", "\\xdeadbeef", "a\\\\b", "\\303\\251",
              "z" * 60],
    "uuid": ["00000000-0000-0000-0000-000000000000", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11",
             "{A0EEBC999C0B4EF8BB6D6BB9BD380A11}", "ffffffff-ffff-ffff-ffff-ffffffffffff"],
    "date": DATE,
    "time": TIME,
    "timestamp": TIMESTAMP,
    "timestamptz": TIMESTAMP + ["2024-06-01 12:00:00+05:30", "2024-11-03 06:30:00Z",
                                "2024-01-01 00:00:00-08", "2024-07-01 09:00 Europe/Berlin"],
    "interval": ["0", "1 day", "24 hours", "-1 day", "1 mon", "30 days", "1 year 2 mons",
                 "-13 mons", "1 mon -1 day", "-1 day +02:03:04.5", "90 minutes", "0.000001 s",
                 "100:00:00", "1.5 weeks", "45 days 36:00:00", "P1Y2M3DT4H5M6.7S", "250 years",
                 "-00:00:01.25"],
    "json": JSON,
    "jsonb": JSON,
    "_bool": ["{}", "{t,f,NULL}"],
    "_int4": ["{}", "{1}", "{1,2,3}", "{3,1,1,NULL}", "{NULL}", "{-1,2147483647}", "[0:1]={1,2}"],
    "_int8": ["{}", "{1,2}", "{9223372036854775807,NULL}"],
    "_float8": ["{}", "{0,NaN,1.5}", "{-0}"],
    "_numeric": ["{}", "{1.0,2}", "{1,2.00}", "{NaN,NULL}"],
    "_text": ["{}", "{a}", "{a,b}", "{a,b,1}", "{0}", "{-1}", "{1,a}", "{5}", "{abc,NULL}",
              '{"", "x y", "NULL", "q\\"\\\\", é}'],
    "_date": ["{2024-02-29,infinity}"],
    "_timestamptz": ['{"2024-06-01 12:00+02"}'],
    "_jsonb": ['{"{\\"a\\": 1}",2}'],
}

# Other spellings, valid and not, for the input functions only.
DATE_TIME_INPUTS = [
    "January 8, 1999", "8 Jan 1999", "1999-Jan-08", "08-Jan-99", "1/8/1999", "18/1/1999", "1/2/03",
    "19990108", "990108", "1999.008", "1999/1/8", "2023-02-29", "2024-13-01", "0000-01-01", "epoch",
    "2024-01-02T03:04:05", "2024-01-02T03:04:05.678Z", "2024-01-02 3:04 PM", "20240102T030405",
    "2024-01-02 12:00 AM", "2024-01-02 24:00:00", "2024-01-02 23:59:60", "2024-01-02 25:00",
    "2024-01-02 03:04:05.1234565", "2024-01-02 03:04:05 +0530", "2024-01-02 03:04:05 PST",
    "2024-01-02 03:04:05+16", "2024-01-02 03:04:05 UTC+3", "2024-01-02 03:04 Mars/Olympus",
    "Tue Jan 02 03:04:05 2024", "Tue, 02 Jan 2024 03:04:05 GMT", "294276-12-31 23:59:59",
    "294277-01-01", "4714-11-24 BC", "4714-11-23 BC", "5874898-01-01", "2024-01", "2024", "04:05",
    "040506", "04:05 PM", "13:00 PM", "04:05:06+02", "4:60", "allballs", " 2024-01-02 "]
NUMBER_INPUTS = [" 12 ", "+5", "-", "1.", ".5", ".", "1e2", "1e", "1E-2", "1 2", "007", "1_000",
                 "inf", "-nan", "1e400", "1e-400", "1e39", "32768", "2147483648",
                 "9223372036854775808", "99999999999999999999999", "1e131072", "1,5"]
JSON_INPUTS = ["[1,]", "{a:1}", '{"a":1,}', "01", "1.", "-", "tru", "nulll", '"\\x"', '"\\u0000"',
               '"\\ud83d"', '"a\nb"', "[1 2]", "1 2", "'a'", "1E+2", "-0", "-0.0", "1e-3", '"\\/"']
ARRAY_INPUTS = ["{", "1,2", "{1,}", "{,}", "{ 1 , 2 }", '{"1"}', '{"1"2}', "{null}", "{1}x",
                "{a b}", "{\\1}", "[2:3]={1,2}", "[1:3]={1,2}", "[2]={1,2}", " {} ", "{x}"]
INPUTS = {
    "bool": ["t", "TRUE", " yes ", "on", "of", "o", "n", "1", "0", "2", "truee"],
    "bytea": ["\\x1", "\\xzz", "\\x 01 02", "\\9", "\\400", "é"],
    "uuid": ["a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a1", "a0ee-bc99-9c0b-4ef8-bb6d-6bb9-bd38-0a11"],
    "interval": ["1", "1.5", "1 2:03:04", "1-2", "-1-2 +3 -4:05:06", "@ 1 hour ago", "1h30m", "1:2",
                 "1:2.5", "1.5 years", "1.5 months", "0.1 day", "2 decades 1 century",
                 "1 day 1 day", "3 fortnights", "day", "PT36H", "P1W", "P0.5Y", "P", "PT",
                 "1 ms 5 us", "1:60", "2147483648 days", "178956971 years",
                 "9223372036854775807 s", "- 1 day", "1 qtr"],
    **dict.fromkeys(["int2", "int4", "int8", "float4", "float8", "numeric"], NUMBER_INPUTS),
    **dict.fromkeys(["date", "time", "timestamp", "timestamptz"], DATE_TIME_INPUTS),
    **dict.fromkeys(["json", "jsonb"], JSON_INPUTS),
    **dict.fromkeys(["_int4", "_text"], ARRAY_INPUTS),
}

TYPES_WITH_MODIFIERS = {
    "numeric": ["numeric(7,3)", "numeric(3)", "numeric(2,2)", "numeric(3,-1)", "numeric(2,4)"],
    "varchar": ["varchar(1)", "varchar(3)"],
    "bpchar": ["char(1)", "char(5)"],
    "time": ["time(0)", "time(3)"],
    "timestamp": ["timestamp(0)", "timestamp(2)"],
    "timestamptz": ["timestamptz(0)", "timestamptz(3)"],
    "interval": ["interval(0)", "interval year", "interval day", "interval hour to minute",
                 "interval minute to second(1)"],
}

TIME_ZONES = ["UTC", "America/New_York", "Europe/Berlin", "Asia/Kolkata", "Australia/Lord_Howe"]
ZONE_ARGUMENTS = TIME_ZONES + ["asia/tokyo", "EST", "cest", "UTC+3", "-05:30", "Mars/Olympus"]
UNITS = ("microseconds milliseconds second minute hour day week month quarter year decade century "
         "millennium epoch dow isodow doy isoyear julian timezone timezone_hour timezone_minute "
         "YEARS mon bogus").split()
LIKE_PATTERNS = ["", "%", "_", "a%", "%c", "%b%", "a_c", "a\\_c", "%\\%", "__", "%_%_", "A%", "%É%",
                 "abc", "%a%a%", "_本%", "%\\\\%"]
REGEXES = ["", "a", "^a", "c$", "b*", ".", "a|ab|abc", "(a)(b)?", "(a|b)c", "[a-c]+", "[^a-c]",
           "\\d+", "\\s+", "\\w+", "\\W", ",", "(\\w+) (\\w+)", "a.*?c", "(?:ab)+", "[[:upper:]]",
           "a{1,2}",
           "[[:alpha:]]{2}", "\\yb", "^$", "(?i)hello", "[]a]", "\\.", "(", "[a", "*a", "a**",
           "\\q", "x{3,1}", "e.b", "(.)\\1"]
REGEX_FLAGS = ["", "g", "i", "gi", "z"]
SIMILAR_PATTERNS = ["%", "abc", "a%", "%(b|d)%", "[a-c]+", "a_c", "(ab|c)*", "a.c", "50\\%",
                    "[0-9]{3}"]
DATE_TEMPLATES = ["", "YYYY-MM-DD", "YYYY-MM-DD HH24:MI:SS.US", "DD/MM/YY HH12:MI AM",
                  "HH24:MI:SS.MS", "FMMonth FMDDth, YYYY", "Day Dy DAY dy Mon MONTH month",
                  "IYYY-IW-ID IDDD I", "DDD D W WW Q J CC RM rm", 'YYYY"T"HH24 "Q\\"x"',
                  "TZ tz OF TZH:TZM", "BC b.c. p.m.", "SSSS FF1 FF4 Y YYY", "yyyymmdd hh24miss",
                  "FMHH12 FMMI FMDay DDTH"]
DATE_READINGS = [("2024-02-29", "YYYY-MM-DD"), ("20240229", "YYYYMMDD"), ("2023-02-29",
                                                                          "YYYY-MM-DD"),
                 ("5 Dec 2000", "DD Mon YYYY"), ("march 7, 99", "Month DD, YY"), ("2024",
                                                                                  "YYYY-MM"),
                 ("2024/1/2  3:04:05.67", "YYYY-MM-DD HH24:MI:SS.MS"), ("x", "YYYY"),
                 ("01/02/2024 11:30 PM", "MM/DD/YYYY HH12:MI AM"), ("2024 13", "YYYY HH"),
                 ("2024-01-02T03:04 -05:30", 'YYYY-MM-DD"T"HH24:MI TZH:TZM'), ("44 BC", "YYYY BC")]
NUMBER_TEMPLATES = ["", "999", "9", "000", "0999", "FM999", "FM000", "999.99", "990.00", "FM999.99",
                    "FM990.09", "9,999,999.99", "FM9,999,990.00", "9G999D9", "$999.00", "999%"]
FORMAT_STRINGS = ["%s", "%s and %s", "%I", "%L", "%2$s %1$s", "%5s|%-5s|", "100%%", "%", "%d",
                  "%3$s"]
SMALL_INTEGERS = "-2 -1 0 1 2 3 4 7 20".split()
ENCODINGS = ["hex", "base64", "escape", "HEX", "rot13"]
