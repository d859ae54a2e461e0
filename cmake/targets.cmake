# Divides the tests of a GoogleTest executable among process_count processes.
function(kintsugi_add_sharded_tests executable process_count)
  math(EXPR last_index "${process_count} - 1")
  foreach(index RANGE ${last_index})
    add_test(NAME ${executable}_${index} COMMAND ${executable})
    set_tests_properties(${executable}_${index} PROPERTIES ENVIRONMENT
                         "GTEST_TOTAL_SHARDS=${process_count};GTEST_SHARD_INDEX=${index}")
  endforeach()
endfunction()

# Defines the library kintsugi_<name> from every .cc and .proto file below the current directory,
# except in subdirectories that have a CMakeLists.txt, and the test program <name>_test from
# tests/unit/<name>/*.cc. Other arguments are the library's dependencies. If the caller sets
# test_process_count, the tests are divided among that many processes.
function(kintsugi_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  file(GLOB_RECURSE protos CONFIGURE_DEPENDS *.proto)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  file(GLOB nested_projects */CMakeLists.txt)
  foreach(nested_project ${nested_projects})
    cmake_path(GET nested_project PARENT_PATH nested_directory)
    file(GLOB_RECURSE nested_sources ${nested_directory}/*.cc)
    list(REMOVE_ITEM sources ${nested_sources})
  endforeach()
  set(generated_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${generated_directory})
  foreach(proto ${protos})
    file(RELATIVE_PATH stem ${PROJECT_SOURCE_DIR}/src ${proto})
    string(REGEX REPLACE "\\.proto$" "" stem ${stem})
    add_custom_command(
      OUTPUT ${generated_directory}/${stem}.pb.cc ${generated_directory}/${stem}.pb.h
      COMMAND protobuf::protoc -I${PROJECT_SOURCE_DIR}/src --cpp_out=${generated_directory} ${proto}
      DEPENDS ${protos})
    list(APPEND sources ${generated_directory}/${stem}.pb.cc)
  endforeach()
  file(GLOB_RECURSE headers *.h)
  add_library(kintsugi_${name} STATIC ${sources} ${headers})
  set_target_properties(kintsugi_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(kintsugi_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_include_directories(kintsugi_${name} SYSTEM PUBLIC ${generated_directory})
  target_link_libraries(kintsugi_${name} PUBLIC ${ARGN})
  if(protos)
    target_link_libraries(kintsugi_${name} PUBLIC protobuf::libprotobuf)
  endif()

  file(GLOB test_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/unit/${name}/*.cc)
  if(test_sources)
    add_executable(${name}_test ${test_sources})
    target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_link_libraries(${name}_test PRIVATE kintsugi_${name} GTest::gmock GTest::gtest_main)
    if(test_process_count)
      kintsugi_add_sharded_tests(${name}_test ${test_process_count})
    else()
      add_test(NAME ${name}_test COMMAND ${name}_test)
    endif()
  endif()
endfunction()
