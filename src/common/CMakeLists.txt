kintsugi_library(common third_party::abseil OpenSSL::Crypto Threads::Threads)
target_compile_definitions(kintsugi_common PUBLIC SPDLOG_FMT_EXTERNAL XXH_INLINE_ALL)
set_source_files_properties(version.cc PROPERTIES COMPILE_DEFINITIONS
  "KINTSUGI_VERSION=\"${PROJECT_VERSION}\";KINTSUGI_MINOR_VERSION=${PROJECT_VERSION_MINOR}")
