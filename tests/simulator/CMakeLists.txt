file(GLOB io_sources CONFIGURE_DEPENDS io/*.cc)
add_library(kintsugi_simulated_io STATIC ${io_sources})
target_include_directories(kintsugi_simulated_io PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(kintsugi_simulated_io PUBLIC kintsugi_io)
target_link_libraries(storage_test PRIVATE kintsugi_simulated_io)
target_link_libraries(backup_test PRIVATE kintsugi_simulated_io)
target_link_libraries(shard_test PRIVATE kintsugi_simulated_io)
target_link_libraries(coordinator_test PRIVATE kintsugi_simulated_io)
target_link_libraries(worker_test PRIVATE kintsugi_simulated_io)

file(GLOB cluster_sources CONFIGURE_DEPENDS *.cc)
list(FILTER cluster_sources EXCLUDE REGEX "(_test|/main)\\.cc$")
add_library(kintsugi_simulated_cluster STATIC ${cluster_sources})
target_link_libraries(kintsugi_simulated_cluster PUBLIC kintsugi_simulated_io kintsugi_coordinator
                                                        kintsugi_worker)

# One executable, since each takes 470 MB with AddressSanitizer.
file(GLOB test_sources CONFIGURE_DEPENDS *_test.cc)
add_executable(simulator_test ${test_sources})
target_link_libraries(simulator_test PRIVATE kintsugi_simulated_cluster GTest::gmock
                                             GTest::gtest_main)
kintsugi_add_sharded_tests(simulator_test 8)

add_executable(simulator main.cc)
target_link_libraries(simulator PRIVATE kintsugi_simulated_cluster)
if(NOT KINTSUGI_SANITIZERS)
  target_link_libraries(simulator PRIVATE "$<LINK_LIBRARY:WHOLE_ARCHIVE,${jemalloc_path}>")
  add_test(NAME simulator_seeds COMMAND simulator run --seeds 300)
  add_test(NAME simulator_determinism COMMAND simulator run --seeds 20 --check-determinism)
  add_test(NAME simulator_global_indexes
           COMMAND simulator run --seeds 30 --scenario interrupt_global_indexes)
  add_test(NAME simulator_fences COMMAND simulator run --seeds 30 --scenario interrupt_fences)
  foreach(part RANGE 3)
    add_test(NAME simulator_mutations_${part}
             COMMAND simulator mutate --seeds 300 --jobs 2 --part-count 4 --part-index ${part})
  endforeach()
  foreach(failure silent_rack slow_worker slow_primary no_failure short_pauses general_slowness
                  stalled_leader isolated_primary)
    add_test(NAME simulator_detect_${failure}
             COMMAND simulator run --seeds 12 --scenario detect_${failure})
  endforeach()
  foreach(scenario detect_silent_zone lose_two_of_five_voters destroy_two)
    add_test(NAME simulator_three_${scenario}
             COMMAND simulator run --seeds 12 --scenario three_${scenario})
  endforeach()
  foreach(scenario reunite_empty_voters reunite_old_voters restart_former_voter move_voters
                   remove_voters)
    add_test(NAME simulator_${scenario} COMMAND simulator run --seeds 12 --scenario ${scenario})
  endforeach()
elseif(KINTSUGI_SANITIZERS MATCHES address)
  add_test(NAME simulator_seeds COMMAND simulator run --seeds 40)
endif()
