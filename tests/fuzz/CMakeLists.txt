# scripts/run_fuzzers builds these with Clang and -fsanitize=fuzzer-no-link. Other builds only
# compile them, which keeps them up to date and gives clang-tidy their flags.
function(kintsugi_fuzzer name)
  if(KINTSUGI_SANITIZERS MATCHES "fuzzer")
    add_executable(${name}_fuzzer ${name}_fuzzer.cc)
    target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  else()
    add_library(${name}_fuzzer OBJECT ${name}_fuzzer.cc)
  endif()
  target_include_directories(${name}_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_fuzzer PRIVATE ${ARGN})
endfunction()

kintsugi_fuzzer(wire kintsugi_pgwire)
kintsugi_fuzzer(value kintsugi_types)
kintsugi_fuzzer(binder kintsugi_coordinator)
kintsugi_fuzzer(session kintsugi_simulated_cluster)
kintsugi_fuzzer(node kintsugi_simulated_cluster)
