#include "cli/bench/recording.h"

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>

template <typename T>
struct nlohmann::adl_serializer<std::optional<T>> {
  // NOLINTNEXTLINE(readability-identifier-naming): the library requires the name.
  static void to_json(json& output, const std::optional<T>& value) {
    if (value) output = *value;
  }
  // NOLINTNEXTLINE(readability-identifier-naming)
  static void from_json(const json& input, std::optional<T>& value) {
    if (!input.is_null()) value = input.get<T>();
  }
};

template <typename Tag, typename Integer>
struct nlohmann::adl_serializer<kintsugi::TaggedInteger<Tag, Integer>> {
  // NOLINTNEXTLINE(readability-identifier-naming)
  static void to_json(json& output, Integer value) { output = value; }
  // NOLINTNEXTLINE(readability-identifier-naming)
  static void from_json(const json& input, kintsugi::TaggedInteger<Tag, Integer>& value) {
    value = input.get<Integer>();
  }
};

// There are millions, so they are stored as their bytes.
template <>
struct nlohmann::adl_serializer<std::vector<kintsugi::cli::Sample>> {
  using Sample = kintsugi::cli::Sample;

  // NOLINTNEXTLINE(readability-identifier-naming)
  static void to_json(json& output, const std::vector<Sample>& samples) {
    const auto* bytes = reinterpret_cast<const uint8_t*>(samples.data());
    output = json::binary({bytes, bytes + samples.size() * sizeof(Sample)});
  }
  // NOLINTNEXTLINE(readability-identifier-naming)
  static void from_json(const json& input, std::vector<Sample>& samples) {
    samples.resize(input.get_binary().size() / sizeof(Sample));
    std::copy_n(input.get_binary().data(), samples.size() * sizeof(Sample),
                reinterpret_cast<uint8_t*>(samples.data()));
  }
};

template <>
struct nlohmann::adl_serializer<kintsugi::cli::ShardMap> {
  // NOLINTNEXTLINE(readability-identifier-naming)
  static void to_json(json& output, const kintsugi::cli::ShardMap& map) {
    output = json::array();
    for (uint32_t index = 0; index < map.shard_count(); ++index) {
      output.push_back(
          {map.ranges().GetRange(index).first, uint32_t{map.ranges().GetShardId(index)}});
    }
  }
  // NOLINTNEXTLINE(readability-identifier-naming)
  static void from_json(const json& input, kintsugi::cli::ShardMap& map) {
    std::vector<uint64_t> first_hashes;
    std::vector<kintsugi::ShardId> shard_ids;
    for (const json& range : input) {
      first_hashes.push_back(range.at(0).get<uint64_t>());
      shard_ids.emplace_back(range.at(1).get<uint32_t>());
    }
    map = kintsugi::cli::ShardMap({std::move(first_hashes), std::move(shard_ids)});
  }
};

namespace kintsugi::cli {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LatencySummary, request_count, failed_count, slow_count,
                                   retried_count, p50_ms, p99_ms, p999_ms, max_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SecondRecord, samples, completed_count, server_cpu_time_us,
                                   degraded_shard_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RepairState, phase, bytes_copied, cutover_wait_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RedundancyHistory, degraded_shard_count, first_degraded_time_us,
                                   restored_time_us, affected_shard_ids, repairs)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ErrorSummary, count, first_message)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CheckResult, wrong_answer_count, lost_write_count,
                                   acknowledged_write_count, examples)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Measurement, offered_rate, seconds, fault_time_us, shard_map,
                                   redundancy, errors, max_schedule_lag_us, periodic_statements,
                                   check, inconsistent_shard_count)

Status WriteRecording(const Measurement& measurement, const std::string& path) {
  std::ofstream stream(path, std::ios::binary);
  nlohmann::json::to_msgpack(measurement, stream);
  if (stream.flush()) return {};
  return MakeError(sqlstate::kIoError, "could not write --recording {}", path);
}

Result<Measurement> ReadRecording(const std::string& path) {
  try {
    return nlohmann::json::from_msgpack(std::ifstream(path, std::ios::binary)).get<Measurement>();
  } catch (const nlohmann::json::exception& error) {
    return MakeError(sqlstate::kIoError, "could not read the recording {}: {}", path, error.what());
  }
}

void MergeMeasurement(const Measurement& other, Measurement& total) {
  total.seconds.resize(std::min(total.seconds.size(), other.seconds.size()));
  for (size_t index = 0; index < total.seconds.size(); ++index) {
    SecondRecord& second = total.seconds[index];
    const SecondRecord& added = other.seconds[index];
    second.samples.insert(second.samples.end(), added.samples.begin(), added.samples.end());
    second.completed_count += added.completed_count;
  }
  for (const auto& [code, error] : other.errors) {
    const auto [entry, is_new] = total.errors.try_emplace(code, error);
    if (!is_new) entry->second.count += error.count;
  }
  total.max_schedule_lag_us = std::max(total.max_schedule_lag_us, other.max_schedule_lag_us);
  CheckResult& check = total.check;
  check.wrong_answer_count += other.check.wrong_answer_count;
  check.lost_write_count += other.check.lost_write_count;
  check.acknowledged_write_count += other.check.acknowledged_write_count;
  check.examples.insert(check.examples.end(), other.check.examples.begin(),
                        other.check.examples.end());
}

}  // namespace kintsugi::cli
