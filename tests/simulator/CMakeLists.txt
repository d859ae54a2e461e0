file(GLOB io_sources CONFIGURE_DEPENDS io/*.cc)
add_library(kintsugi_simulated_io STATIC ${io_sources})
target_include_directories(kintsugi_simulated_io PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(kintsugi_simulated_io PUBLIC kintsugi_io)
target_link_libraries(storage_test PRIVATE kintsugi_simulated_io)
target_link_libraries(coordinator_test PRIVATE kintsugi_simulated_io)

file(GLOB cluster_sources CONFIGURE_DEPENDS *.cc)
list(FILTER cluster_sources EXCLUDE REGEX "(_test|/main)\\.cc$")
add_library(kintsugi_simulated_cluster STATIC ${cluster_sources})
target_link_libraries(kintsugi_simulated_cluster PUBLIC kintsugi_simulated_io kintsugi_coordinator
                                                        kintsugi_worker)

add_executable(history_test history_test.cc)
target_link_libraries(history_test PRIVATE kintsugi_simulated_cluster GTest::gmock GTest::gtest_main)
add_test(NAME history_test COMMAND history_test)

add_executable(simulator main.cc)
target_link_libraries(simulator PRIVATE kintsugi_simulated_cluster)
if(NOT KINTSUGI_SANITIZERS)
  target_link_libraries(simulator PRIVATE "$<LINK_LIBRARY:WHOLE_ARCHIVE,${jemalloc_path}>")
endif()
add_test(NAME simulator_seeds COMMAND simulator run --seeds 300)
add_test(NAME simulator_determinism COMMAND simulator run --seeds 20 --check-determinism)
