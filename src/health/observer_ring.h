#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <set>
#include <string>
#include <vector>

#include "common/ids.h"
#include "health/datagram.pb.h"
#include "health/waiting_cost.h"

namespace kintsugi::health {

// The current Datagram with a nonempty report of each observer.
using Reports = std::map<NodeId, Datagram>;
using Conditions = std::map<NodeId, Condition>;

enum class RackSilence { kNone, kOneMachine, kSeveralMachines };

inline std::string_view GetMachineName(std::string_view address) {
  return address.starts_with("127.") ? "localhost" : address.substr(0, address.rfind(':'));
}

// Returns what one incarnation of the observer reports about one incarnation of the subject.
Condition FindReportedCondition(const Reports& reports, NodeId observer_id,
                                Incarnation observer_incarnation, NodeId subject_id,
                                Incarnation subject_incarnation);

// Knows which workers observe each other, and finds what their reports agree on.
class ObserverRing {
 public:
  struct Worker {
    NodeId node_id = 0;
    Incarnation incarnation = 0;
    std::string rack;  // Unique among all zones.
    bool is_up = false;
    std::string host;
    std::string zone = {};
  };
  using WorkerPredicate = absl::FunctionRef<bool(NodeId)>;

  // Racks should alternate in `workers`.
  explicit ObserverRing(const std::vector<Worker>& workers = {});

  const Worker* FindWorker(NodeId node_id) const;
  // Returns the worker's neighbours in the ring. The relation is symmetric.
  std::vector<NodeId> GetObserverIds(NodeId node_id) const;

  // Returns the workers that most of their healthy observers in other racks report, and at least
  // two observers in all. An observer for which `has_symptom` holds can only second a report.
  Conditions FindAgreedConditions(const Reports& reports, WorkerPredicate has_symptom) const;
  // Returns the silent workers of the racks and zones in which they are most, and at least two.
  // Of several machines, only those count on which most workers are silent.
  std::map<NodeId, RackSilence> FindSilentRackWorkers(const Conditions& conditions) const;
  // Whether `node_ids` are more than one rack and a tenth of the workers.
  bool IsGeneralFault(const std::set<NodeId>& node_ids) const;
  // The same for silent workers, of which one zone of several may have any number.
  bool IsGeneralSilence(const std::set<NodeId>& node_ids) const;
  // Whether that rack's workers and `other_count` workers outside it, with those that are down, are
  // so many that the rest could not carry their load.
  bool IsLossLarge(const std::string& rack, size_t other_count) const;
  // Whether each peer of that worker can get a witness outside the peer's rack.
  bool HasWitnessCandidates(NodeId node_id, WorkerPredicate is_suspected) const;
  bool HasDownWorkerOutside(const std::string& rack) const {
    return racks_with_down_workers_.size() > racks_with_down_workers_.count(rack);
  }

  size_t size() const { return members_.size(); }
  bool has_one_machine() const { return has_one_machine_; }

 private:
  struct Member {
    Worker worker;
    std::vector<NodeId> observer_ids;
    std::vector<NodeId>
        counted_observer_ids;  // Those that are up, and preferably in other domains.
  };

  using Domain = std::string Worker::*;

  void SelectCountedObservers(Member& member) const;
  void AddSilentDomainWorkers(const Conditions& conditions, Domain domain,
                              const std::map<std::string, size_t>& up_counts,
                              std::map<NodeId, RackSilence>& silences) const;
  bool ExceedsOneDomain(const std::set<NodeId>& node_ids, Domain domain) const;

  absl::flat_hash_map<uint32_t, Member> members_;  // By node id. Its order is random.
  size_t down_count_ = 0;
  std::map<std::string, size_t> up_counts_by_rack_;
  std::map<std::string, size_t> up_counts_by_zone_;
  std::map<std::string, size_t> up_counts_by_host_;
  std::set<std::string> racks_with_down_workers_;
  bool has_one_machine_ = true;
};

}  // namespace kintsugi::health
