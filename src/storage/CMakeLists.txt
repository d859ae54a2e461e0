kintsugi_library(storage kintsugi_io kintsugi_rpc kintsugi_types third_party::sqlite
                 third_party::abseil)
target_compile_definitions(kintsugi_storage PRIVATE SQLITE_ENABLE_PREUPDATE_HOOK)
