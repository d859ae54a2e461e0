kintsugi_library(common third_party::abseil OpenSSL::Crypto Threads::Threads)
target_compile_definitions(kintsugi_common PUBLIC SPDLOG_FMT_EXTERNAL XXH_INLINE_ALL)
