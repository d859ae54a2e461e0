# A false report of lost metadata, and a log record above 2 GiB

Both were leads of models that tested the real system.

**`a node has seen metadata that this log lacks`, with only kills and pauses.** A primary that resumes after a pause hears its successor's positions before it learns that it was deposed. It logged the warning when it proposed the report,
which then never committed. So nothing was lost, but the runbook sent the operator after a loss. The leader now logs it when the report takes effect.
`test_a_deposed_primary_reports_no_lost_metadata` fails without that.

**One record.** `LogFile::Open` rewrote the image and all later entries as one protobuf message. The entries grow as large as the image, so 1 GiB of metadata could pass protobuf's limit.
That was read, not run. A record now ends after 64 MiB, and an empty one follows the last, so that its damage is not taken for a torn write. The image itself must still fit in 2 GiB.
`LogFileTest.RewrittenLogHasRecordsOfBoundedSizeAndNoneIsTakenForTorn` uses a smaller limit.
