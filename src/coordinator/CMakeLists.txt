kintsugi_library(coordinator kintsugi_backup kintsugi_metadata kintsugi_pgwire kintsugi_sql kintsugi_storage
                 kintsugi_subscription)
