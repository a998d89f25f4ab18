#pragma once

#include <future>

#include "testbed/launcher/run_setup.hpp"

namespace wabp {

/// Gives a scenario's orders to the masters of a real run with the client of `wabp block`, each on a thread of its own.
class ScenarioOperator {
 public:
  /// The nodes' files must exist, and `setup` must outlive the operator. The threads run on `cpu_indices`.
  ScenarioOperator(const RunSetup& setup, std::vector<int> cpu_indices);
  ~ScenarioOperator();

  /// Sends the order at its time of issue. Throws PlacementError if one of the order's masters runs on another host.
  void send_order(OrderRecord record);
  /// Waits for the clients that are still running.
  std::vector<OrderRecord> take_records();

 private:
  struct Deployment;

  OrderRecord execute_order(OrderRecord record) const;

  const RunSetup& setup_;
  std::vector<int> cpu_indices_;
  std::unique_ptr<Deployment> deployment_;
  std::vector<std::future<OrderRecord>> clients_;
};

}  // namespace wabp
