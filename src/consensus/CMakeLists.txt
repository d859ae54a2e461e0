set(test_process_count 8)
kintsugi_library(consensus kintsugi_io)
