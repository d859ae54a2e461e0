#pragma once

#include <optional>

#include "metadata/primary/context.h"

namespace kintsugi::metadata {

// Copies the primary's tzdata into the metadata: at a cluster's start, and after each update.
class ZonePublisher {
 public:
  explicit ZonePublisher(PrimaryContext& context) : context_(context) {}

  void Tick();

 private:
  struct Check {
    std::optional<uint64_t> stamp;  // See types::ComputeZoneFilesStamp.
    uint64_t time_zones_id = 0;     // Of the rules that the files were compared with.
    bool has_other_rules = false;   // Whether the previous check compared them with other rules.
    std::string node_name;
    std::optional<rpc::TimeZones> adopted;
    Status status;
  };

  // Blocking.
  static Status CheckFiles(const rpc::TimeZones& time_zones, Check& check);
  void FinishCheck(Check& check);
  void Propose(rpc::TimeZones time_zones);

  PrimaryContext& context_;
  PrimaryContext::Ticket ticket_ = 0;
  std::optional<uint64_t> checked_stamp_;
  uint64_t checked_time_zones_id_ = 0;
  int64_t next_check_at_us_ = 0;
  std::optional<int64_t> next_seen_at_us_;  // Since when the state has had a next database.
  Lifetime lifetime_;
};

}  // namespace kintsugi::metadata
