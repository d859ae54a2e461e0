#include "types/postgres_names.h"

#include <fmt/core.h>

namespace kintsugi::types {
namespace {

// In each list, every name has a space on both sides.

// pg_type, without array and row types.
constexpr std::string_view kTypeNames =
    " aclitem any anyarray anycompatible anycompatiblearray anycompatiblemultirange "
    "anycompatiblenonarray anycompatiblerange anyelement anyenum anymultirange anynonarray "
    "anyrange bit bool box bpchar bytea char cid cidr circle cstring date datemultirange "
    "daterange event_trigger fdw_handler float4 float8 gtsvector index_am_handler inet int2 "
    "int2vector int4 int4multirange int4range int8 int8multirange int8range internal interval "
    "json jsonb jsonpath language_handler line lseg macaddr macaddr8 money name numeric "
    "nummultirange numrange oid oidvector path pg_brin_bloom_summary "
    "pg_brin_minmax_multi_summary pg_ddl_command pg_dependencies pg_lsn pg_mcv_list "
    "pg_ndistinct pg_node_tree pg_snapshot point polygon record refcursor regclass regcollation "
    "regconfig regdictionary regnamespace regoper regoperator regproc regprocedure regrole "
    "regtype table_am_handler text tid time timestamp timestamptz timetz trigger tsm_handler "
    "tsmultirange tsquery tsrange tstzmultirange tstzrange tsvector txid_snapshot unknown uuid "
    "varbit varchar void xid xid8 xml ";

// pg_get_keywords(), without the unreserved keywords.
constexpr std::string_view kReservedWords =
    " all analyse analyze and any array as asc asymmetric authorization between bigint binary "
    "bit boolean both case cast char character check coalesce collate collation column "
    "concurrently constraint create cross current_catalog current_date current_role "
    "current_schema current_time current_timestamp current_user dec decimal default deferrable "
    "desc distinct do else end except exists extract false fetch float for foreign freeze from "
    "full grant greatest group grouping having ilike in initially inner inout int integer "
    "intersect interval into is isnull join lateral leading least left like limit localtime "
    "localtimestamp national natural nchar none normalize not notnull null nullif numeric "
    "offset on only or order out outer overlaps overlay placing position precision primary real "
    "references returning right row select session_user setof similar smallint some substring "
    "symmetric table tablesample then time timestamp to trailing treat trim true union unique "
    "user using values varchar variadic verbose when where window with xmlattributes xmlconcat "
    "xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable ";

// pg_proc, without the pg_ prefix and the support functions of types, operators and aggregates.
constexpr std::string_view kFunctionNames =
    " abbrev abs aclcontains acldefault aclexplode aclinsert aclremove acos acosd acosh age "
    "amvalidate area array_agg array_append array_dims array_fill array_length array_lower "
    "array_ndims array_position array_positions array_prepend array_remove array_replace "
    "array_to_json array_to_string array_to_tsvector array_upper ascii asin asind asinh atan "
    "atan2 atan2d atand atanh avg bit bit_and bit_count bit_length bit_or bit_xor bool bool_and "
    "bool_or bound_box box bpchar brin_desummarize_range brin_summarize_new_values "
    "brin_summarize_range broadcast btequalimage btrim btvarstrequalimage cardinality "
    "cash_words cbrt ceil ceiling center char char_length character_length chr cidr circle "
    "clock_timestamp col_description concat concat_ws convert convert_from convert_to corr cos "
    "cosd cosh cot cotd count covar_pop covar_samp cume_dist current_database current_query "
    "current_schema current_schemas current_setting current_user currtid2 currval cursor_to_xml "
    "cursor_to_xmlschema database_to_xml database_to_xml_and_xmlschema database_to_xmlschema "
    "date date_bin date_part date_trunc datemultirange daterange daterange_canonical "
    "daterange_subdiff decode degrees dense_rank dexp diagonal diameter div dlog1 dlog10 dround "
    "dtrunc encode enum_first enum_last enum_range every exp extract factorial family "
    "first_value float4 float8 floor format format_type gcd gen_random_uuid generate_series "
    "generate_subscripts get_bit get_byte get_current_ts_config getdatabaseencoding "
    "gin_clean_pending_list gin_cmp_tslexeme gin_compare_jsonb has_any_column_privilege "
    "has_column_privilege has_database_privilege has_foreign_data_wrapper_privilege "
    "has_function_privilege has_language_privilege has_parameter_privilege has_schema_privilege "
    "has_sequence_privilege has_server_privilege has_table_privilege has_tablespace_privilege "
    "has_type_privilege height host hostmask inet_client_addr inet_client_port inet_merge "
    "inet_same_family inet_server_addr inet_server_port initcap int2 int4 int4inc "
    "int4multirange int4range int4range_canonical int4range_subdiff int8 int8dec int8dec_any "
    "int8inc int8inc_any int8multirange int8range int8range_canonical int8range_subdiff "
    "interval is_normalized isclosed isempty isfinite ishorizontal isopen isparallel isperp "
    "isvertical json_agg json_array_elements json_array_elements_text json_array_length "
    "json_build_array json_build_object json_each json_each_text json_extract_path "
    "json_extract_path_text json_object json_object_agg json_object_keys json_populate_record "
    "json_populate_recordset json_strip_nulls json_to_record json_to_recordset json_to_tsvector "
    "json_typeof jsonb_agg jsonb_array_elements jsonb_array_elements_text jsonb_array_length "
    "jsonb_build_array jsonb_build_object jsonb_each jsonb_each_text jsonb_extract_path "
    "jsonb_extract_path_text jsonb_insert jsonb_object jsonb_object_agg jsonb_object_keys "
    "jsonb_path_exists jsonb_path_exists_tz jsonb_path_match jsonb_path_match_tz "
    "jsonb_path_query jsonb_path_query_array jsonb_path_query_array_tz jsonb_path_query_first "
    "jsonb_path_query_first_tz jsonb_path_query_tz jsonb_populate_record "
    "jsonb_populate_recordset jsonb_pretty jsonb_set jsonb_set_lax jsonb_strip_nulls "
    "jsonb_to_record jsonb_to_recordset jsonb_to_tsvector jsonb_typeof justify_days "
    "justify_hours justify_interval lag last_value lastval lcm lead left length like "
    "like_escape line ln lo_close lo_creat lo_create lo_export lo_from_bytea lo_get lo_import "
    "lo_lseek lo_lseek64 lo_open lo_put lo_tell lo_tell64 lo_truncate lo_truncate64 lo_unlink "
    "log log10 loread lower lower_inc lower_inf lowrite lpad lseg ltrim macaddr macaddr8 "
    "macaddr8_set7bit make_date make_interval make_time make_timestamp make_timestamptz "
    "makeaclitem masklen max md5 min min_scale mod mode money multirange "
    "multirange_intersect_agg_transfn mxid_age name nameconcatoid netmask network nextval "
    "normalize notlike now npoints nth_value ntile num_nonnulls num_nulls numeric "
    "numeric_div_trunc numeric_exp numeric_inc numeric_ln numeric_log numeric_sqrt "
    "nummultirange numnode numrange numrange_subdiff obj_description octet_length oid "
    "oidvectortypes overlaps overlay parse_ident path pclose percent_rank percentile_cont "
    "percentile_disc phraseto_tsquery pi plainto_tsquery plpgsql_call_handler plpgsql_validator "
    "point polygon popen position pow power query_to_xml query_to_xml_and_xmlschema "
    "query_to_xmlschema querytree quote_ident quote_literal quote_nullable radians radius "
    "random range_agg range_intersect_agg range_intersect_agg_transfn range_merge rank regclass "
    "regexp_count regexp_instr regexp_like regexp_match regexp_matches regexp_replace "
    "regexp_split_to_array regexp_split_to_table regexp_substr regr_avgx regr_avgy regr_count "
    "regr_intercept regr_r2 regr_slope regr_sxx regr_sxy regr_syy repeat replace reverse right "
    "round row_number row_security_active row_to_json rpad rtrim scale schema_to_xml "
    "schema_to_xml_and_xmlschema schema_to_xmlschema session_user set_bit set_byte set_config "
    "set_masklen setseed setval setweight sha224 sha256 sha384 sha512 shobj_description sign "
    "similar_escape similar_to_escape sin sind sinh slope spg_poly_quad_compress split_part "
    "sqrt statement_timestamp stddev stddev_pop stddev_samp string_agg string_to_array "
    "string_to_table strip strpos substr substring sum table_to_xml table_to_xml_and_xmlschema "
    "table_to_xmlschema tan tand tanh text textlen time timeofday timestamp timestamptz timetz "
    "timezone to_ascii to_char to_date to_hex to_json to_jsonb to_number to_regclass "
    "to_regcollation to_regnamespace to_regoper to_regoperator to_regproc to_regprocedure "
    "to_regrole to_regtype to_timestamp to_tsquery to_tsvector transaction_timestamp translate "
    "trim_array trim_scale trunc ts_debug ts_delete ts_filter ts_headline ts_lexize ts_parse "
    "ts_rank ts_rank_cd ts_rewrite ts_stat ts_token_type tsmultirange tsquery_phrase tsrange "
    "tsrange_subdiff tstzmultirange tstzrange tstzrange_subdiff tsvector_to_array txid_current "
    "txid_current_if_assigned txid_current_snapshot txid_snapshot_xip txid_snapshot_xmax "
    "txid_snapshot_xmin txid_status txid_visible_in_snapshot unistr unnest upper upper_inc "
    "upper_inf var_pop var_samp varbit varchar variance version websearch_to_tsquery width "
    "width_bucket xid xml xml_is_well_formed xml_is_well_formed_content "
    "xml_is_well_formed_document xmlagg xmlcomment xmlexists xmlvalidate xpath xpath_exists ";

bool ContainsName(std::string_view list, std::string_view name) {
  return name.find(' ') == std::string_view::npos &&
         list.find(fmt::format(" {} ", name)) != std::string_view::npos;
}

}  // namespace

bool IsPostgresType(std::string_view name) {
  return ContainsName(kTypeNames, name.substr(name.starts_with('_') ? 1 : 0));
}

bool IsPostgresFunction(std::string_view name) {
  return name.starts_with("pg_") || ContainsName(kFunctionNames, name);
}

bool IsReservedWord(std::string_view word) { return ContainsName(kReservedWords, word); }

}  // namespace kintsugi::types
