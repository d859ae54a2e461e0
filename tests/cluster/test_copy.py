"""Compares COPY in both directions with PostgreSQL."""

import random

import psycopg
import pytest

HEADER = "id,name,price,day"
ROWS = ['1,plain,1.50,2024-01-31', '2,"Caf\u00e9, ""Z\u00fcrich""",,2024-02-29', '3,"",-0.5,']
CSV = "FORMAT csv, HEADER"


def make_file(lines, terminator="\n", encoding="utf-8"):
    return "".join(line + terminator for line in lines).encode(encoding)


FILES = {
    "line_feeds": (CSV, make_file([HEADER, *ROWS])),
    "windows_line_ends": (CSV, make_file([HEADER, *ROWS], "\r\n")),
    "classic_mac_line_ends": (CSV, make_file([HEADER, *ROWS], "\r")),
    "mixed_line_ends": (CSV, make_file([HEADER], "\r\n") + make_file(ROWS)),
    "no_final_line_end": (CSV, make_file([HEADER, *ROWS], "\r\n")[:-2]),
    "blank_final_line": (CSV, make_file([HEADER, *ROWS, ""], "\r\n")),
    "empty_spreadsheet_row": (CSV, make_file([HEADER, *ROWS, ",,,"])),
    "bom_with_header": (CSV, make_file([HEADER, *ROWS], "\r\n", "utf-8-sig")),
    "bom_without_header": ("FORMAT csv", make_file(ROWS, "\r\n", "utf-8-sig")),
    "bom_with_matched_header": (f"{CSV} match", make_file([HEADER, *ROWS], "\n", "utf-8-sig")),
    "matched_header": (f"{CSV} match", make_file([HEADER, *ROWS])),
    "undeclared_header": ("FORMAT csv", make_file([HEADER, *ROWS])),
    "utf_16": (CSV, make_file([HEADER, *ROWS], "\r\n", "utf-16")),
    "undeclared_windows_1252": (CSV, make_file([HEADER, *ROWS], "\r\n", "cp1252")),
    "windows_1252": (f"{CSV}, ENCODING 'WIN1252'",
                     make_file([HEADER, *ROWS, "4,\u20ac,,"], "\r\n", "cp1252")),
    "undefined_windows_1252_byte": ("FORMAT csv, ENCODING 'WIN1252'", b"1,\x81,,\n"),
    "latin_1": (f"{CSV}, ENCODING 'LATIN1'", make_file([HEADER, *ROWS], "\n", "latin-1")),
    "semicolons": (f"{CSV}, DELIMITER ';'", b"id;name;price;day\r\n1;a,b;1.5;2024-01-31\r\n"),
    "undeclared_semicolons": (CSV, b"id;name;price;day\r\n1;a;1.5;2024-01-31\r\n"),
    "separator_line": (CSV, make_file(["sep=,", HEADER, *ROWS], "\r\n")),
    "decimal_comma": ("FORMAT csv, DELIMITER ';'", b"1;a;1,5;2024-01-31\r\n"),
    "thousands_separator": ("FORMAT csv", b'1,a,"1,234.50",\r\n'),
    "scientific_notation": ("FORMAT csv", b"1,a,1.23E+03,\r\n"),
    "american_date": ("FORMAT csv", b"1,a,1,1/31/2024\r\n"),
    "european_date": ("FORMAT csv", b"1,a,1,31/01/2024\r\n"),
    "padded_fields": ("FORMAT csv", b' 1 , a , 2.5 , 2024-01-31 \n2, "b" ,,\n'),
    "line_break_in_cell": ("FORMAT csv", b'1,"a\nb",,\r\n2,"c\r\nd",,\r\n3,x,bad,\r\n'),
    "trailing_comma": ("FORMAT csv", b"1,a,1,2024-01-31,\n"),
    "short_row": ("FORMAT csv", b"1,a,1,2024-01-31\n2,b\n"),
    "unterminated_quote": ("FORMAT csv", b'1,"a,1,\n2,b,,\n'),
    "dos_end_of_file": ("FORMAT csv", b"1,a,,\r\n\x1a"),
    "null_options": ("FORMAT csv, NULL 'NA', FORCE_NULL (price), FORCE_NOT_NULL (name)",
                     b'1,NA,"NA",NA\n2,"NA",NA,NA\n'),
    "escape_option": ("FORMAT csv, QUOTE '''', ESCAPE '\\'", b"1,'a\\'b\\\\',,\n"),
    "end_marker": ("FORMAT csv", b"1,\\.,,\n\\.\n2,b,,\n"),
    "text_escapes": ("FORMAT text", b"1\ta\\tb\\\\N\\101\\x42\\q\\\n\t\\N\t\\N\n\\.\n"),
    "text_corrupt_end_marker": ("FORMAT text", b"1\ta\\.b\t\\N\t\\N\n"),
    "text_escaped_zero_byte": ("FORMAT text", b"1\ta\\0\t\\N\t\\N\n"),
    "duplicate_key": ("FORMAT csv", b"1,a,,\n2,b,,\n1,c,,\n"),
    "numeric_overflow": ("FORMAT csv", b"1,a,123456789,\n"),
    "empty": (CSV, b""),
    "text_as_binary": ("FORMAT binary", b"1,a,,\n"),
    "invalid_delimiter": ("DELIMITER 'ab'", b""),
    "quote_without_csv": ("QUOTE '\"'", b""),
    "unknown_option": ("COLOUR 'red'", b""),
}


def create_table(connection, is_distributed):
    connection.execute("DROP TABLE IF EXISTS goods")
    connection.execute("CREATE TABLE goods "
                       "(id integer PRIMARY KEY, name text, price numeric(8, 2), day date)")
    if is_distributed:
        connection.execute("SELECT create_distributed_table('goods', 'id')")
    return connection


@pytest.fixture
def connections(module_cluster, postgres_url):
    with module_cluster.connect() as kintsugi:
        with psycopg.connect(postgres_url, autocommit=True) as postgres:
            yield create_table(kintsugi, True), create_table(postgres, False)


def load_file(connection, options, data, chunk_size=1 << 20):
    """Returns the SQLSTATE, the error's line and column, and the stored rows."""
    sqlstate = location = None
    try:
        with connection.cursor().copy(f"COPY goods FROM STDIN ({options})") as copy:
            for offset in range(0, len(data), chunk_size):
                copy.write(data[offset:offset + chunk_size])
    except psycopg.Error as error:
        sqlstate = error.sqlstate
        # Constraints are checked on the shards, which do not know line numbers.
        if not sqlstate.startswith("23") and "binary" not in options:
            location = (error.diag.context or "").split(":")[0]
            location = location.split(", column")[0] if sqlstate == "22021" else location
    return sqlstate, location, connection.execute("SELECT * FROM goods ORDER BY id").fetchall()


def dump_table(connection, options):
    sql = f"COPY (SELECT * FROM goods ORDER BY id) TO STDOUT ({options})"
    with connection.cursor().copy(sql) as copy:
        return b"".join(bytes(chunk) for chunk in copy)


@pytest.mark.parametrize("name", FILES)
def test_file_loads_or_fails_as_in_postgres(connections, name):
    kintsugi, postgres = connections
    expected = load_file(postgres, *FILES[name])
    for chunk_size in [1, 1 << 20]:
        assert load_file(kintsugi, *FILES[name], chunk_size) == expected
        kintsugi.execute("DELETE FROM goods")


@pytest.mark.parametrize("name, hint", [
    ("bom_without_header", "UTF-8 byte order mark"), ("utf_16", "UTF-16"),
    ("undeclared_windows_1252", "ENCODING"), ("undeclared_semicolons", "DELIMITER")])
def test_hint_names_the_spreadsheet_format(connections, name, hint):
    options, data = FILES[name]
    with pytest.raises(psycopg.DataError) as failure:
        with connections[0].cursor().copy(f"COPY goods FROM STDIN ({options})") as copy:
            copy.write(data)
    assert hint in failure.value.diag.message_hint


@pytest.mark.parametrize("options", ["FORMAT csv", "FORMAT text, DELIMITER ','"])
def test_random_syntax_is_read_as_in_postgres(connections, options):
    generator = random.Random(1)
    pieces = ['"', '"', '""', "\\", "\\.", "\\N", "a", "b", " ", ",", "\r", "\n"]
    null = "" if "csv" in options else "\\N"
    for _ in range(300):
        terminator = generator.choice(["\n", "\r\n", "\r"])
        names = ["".join(generator.choices(pieces, k=generator.randrange(4))) for _ in range(2)]
        data = make_file([f"{i},{name},{null},{null}" for i, name in enumerate(names)], terminator)
        results = [load_file(connection, options, data, 3) for connection in connections]
        assert results[0] == results[1], data
        for connection in connections:
            connection.execute("DELETE FROM goods")


@pytest.mark.parametrize("options", [
    "FORMAT text", "FORMAT text, HEADER, DELIMITER '|', NULL 'none'", "FORMAT binary", CSV,
    "FORMAT csv, FORCE_QUOTE *", "FORMAT csv, ESCAPE '\\', ENCODING 'WIN1252'"])
def test_output_equals_that_of_postgres_and_loads_again(connections, options):
    names = ["", None, "a\tb|c", "line\r\nbreak", 'quote" back\\slash', "\\.", "\\N", "\u20ac\b"]
    for connection in connections:
        for key, name in enumerate(names):
            connection.execute("INSERT INTO goods VALUES (%s, %s, 1.5, '2024-02-29')", [key, name])
    kintsugi, postgres = connections
    data = dump_table(kintsugi, options)
    assert data == dump_table(postgres, options)
    kintsugi.execute("DELETE FROM goods")
    rows = postgres.execute("SELECT * FROM goods ORDER BY id").fetchall()
    input_options = options.replace(", FORCE_QUOTE *", "")
    assert load_file(kintsugi, input_options, data, 7) == (None, None, rows)


def test_error_at_the_end_of_a_large_file_stores_no_row(connections):
    data = make_file(f"{i},name {i},1.25,2024-01-01" for i in range(300000)) + b"x,,,\n"
    result = load_file(connections[0], "FORMAT csv", data)
    assert result == ("22P02", "COPY goods, line 300001, column id", [])


def test_row_above_the_size_limit_is_refused(connections):
    data = b'1,"' + b"x" * (342 << 20)  # Three copies exceed max_statement_memory_bytes.
    assert load_file(connections[0], "FORMAT csv", data) == ("53200", "COPY goods, line 1", [])
