#pragma once

#include <string>

#include "cli/bench/report.h"

// A Measurement with all its samples in a file, from which the same build of the program computes
// one exact report for several generators.
namespace kintsugi::cli {

Status WriteRecording(const Measurement& measurement, const std::string& path);
Result<Measurement> ReadRecording(const std::string& path);

// Adds the requests and checks of another partition to those of partition 0, which alone records
// the fault, the repairs and the server's CPU time. Only the seconds that both measured are kept.
void MergeMeasurement(const Measurement& other, Measurement& total);

}  // namespace kintsugi::cli
