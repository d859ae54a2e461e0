kintsugi_library(cli kintsugi_coordinator kintsugi_worker kintsugi_io third_party::re2 ${libpq_path})
# For node/memory_limits.cc. The symbol is operator new(size_t).
target_link_options(kintsugi_cli INTERFACE LINKER:--wrap=_Znwm)

add_executable(kintsugi main.cc)
if(NOT KINTSUGI_SANITIZERS)
  # The whole archive, so that it replaces malloc for the C library too.
  find_library(jemalloc_path jemalloc_pic REQUIRED)
  target_link_libraries(kintsugi PRIVATE "$<LINK_LIBRARY:WHOLE_ARCHIVE,${jemalloc_path}>")
endif()
target_link_libraries(kintsugi PRIVATE kintsugi_cli)

foreach(name schema foreign_keys)
  set(path ${PROJECT_SOURCE_DIR}/workloads/parcel/${name}.sql)
  file(READ ${path} ${name}_sql)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
endforeach()
configure_file(bench/workload_sql.h.in ${PROJECT_BINARY_DIR}/generated/cli/bench/workload_sql.h @ONLY)

file(READ node/status_page.html status_page_html)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS node/status_page.html)
configure_file(node/status_page.h.in ${PROJECT_BINARY_DIR}/generated/cli/node/status_page.h @ONLY)
