# The syntax tree classes are generated from the schema that libpg_query installs.
find_file(pg_query_proto pg_query/pg_query.proto REQUIRED)
cmake_path(GET pg_query_proto PARENT_PATH pg_query_proto_directory)
set(pg_query_output_directory ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${pg_query_output_directory})
add_custom_command(
  OUTPUT ${pg_query_output_directory}/pg_query.pb.cc ${pg_query_output_directory}/pg_query.pb.h
  COMMAND protobuf::protoc -I${pg_query_proto_directory} --cpp_out=${pg_query_output_directory}
          ${pg_query_proto}
  DEPENDS ${pg_query_proto})
add_library(pg_query_tree STATIC ${pg_query_output_directory}/pg_query.pb.cc)
target_compile_options(pg_query_tree PRIVATE -O1 -g0 -w)
target_include_directories(pg_query_tree SYSTEM PUBLIC ${pg_query_output_directory})
target_link_libraries(pg_query_tree PUBLIC protobuf::libprotobuf)

kintsugi_library(sql kintsugi_catalog kintsugi_types kintsugi_rpc pg_query_tree
                 third_party::pg_query)

# The compiler's tests run plans on real connections.
target_link_libraries(sql_test PRIVATE kintsugi_storage)
