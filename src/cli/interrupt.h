#pragma once

namespace kintsugi::cli {

// From now on the first SIGINT, SIGTERM or SIGHUP only sets a flag, so that a command can clean up.
// A second one ends the process.
void CatchInterrupts();
bool IsInterrupted();

}  // namespace kintsugi::cli
