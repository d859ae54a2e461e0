# A failed copy removed the old file after one read error

**Found by** the simulator, seed 1005525 at 8a99c26, as `placement fault without damage`.

**Symptom.** After I/O errors had ended, an inactive placement reported `the file ends at LSN 0, but the log starts at 28`. Its file was gone, and
no image had replaced it. The active peer was intact, but `accept_data_loss` could no longer have used this copy.

**Cause.** `PageFile::Replace` removes an old file whose redo file cannot be applied. It did so before it synced the image's checksums, and that failed too.

**Fix.** The image is durable first. The removal and the rename remain two steps, because a redo file must never meet the new content. A failure
between them leaves a placement that knows it is faulty, and is copied again.

**Test.** `InstallKeepsAnUnreadableFileUntilTheImageIsDurable`.
