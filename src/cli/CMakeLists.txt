kintsugi_library(cli kintsugi_coordinator kintsugi_worker kintsugi_io third_party::re2)
target_compile_definitions(kintsugi_cli PRIVATE KINTSUGI_VERSION="${PROJECT_VERSION}")

add_executable(kintsugi main.cc)
if(NOT KINTSUGI_SANITIZERS)
  # The whole archive, so that it replaces malloc for the C library too.
  find_library(jemalloc_path jemalloc_pic REQUIRED)
  target_link_libraries(kintsugi PRIVATE "$<LINK_LIBRARY:WHOLE_ARCHIVE,${jemalloc_path}>")
endif()
target_link_libraries(kintsugi PRIVATE kintsugi_cli)
