#pragma once

#include <boost/circular_buffer.hpp>
#include <vector>

#include "record/run_record.hpp"
#include "runtime/pollable.hpp"
#include "testbed/feed/feed_sender.hpp"
#include "testbed/power/grid_simulator.hpp"
#include "testbed/scenario/testbed.hpp"

namespace wabp {

/// Runs a grid simulator in real time, streams its updates to the areas' distributors, which subscribe to it, and
/// applies the trips that they forward at their receive time.
class GridService final : public Pollable {
 public:
  /// `plan` and `simulator` must outlive the service.
  GridService(const Plan& plan, GridSimulator& simulator, UdpSocket socket);

  int get_descriptor() const override { return socket_.get_descriptor(); }
  void process_events(Timestamp now) override;
  Timestamp get_next_deadline() const override { return next_deadline_; }

  /// Shifts the timing of the measurements of `substation` by `error`, also as that drifts.
  void set_clock_error(NodeId substation, const ClockError& error, Timestamp now);
  const std::deque<TripSignal>& get_trip_signals() const { return trip_signals_; }

 private:
  void update_drifting_clocks(Timestamp now);
  void on_trip(const FeedTrip& trip, const ReceivedDatagram& received);

  const Plan& plan_;
  GridSimulator& simulator_;
  UdpSocket socket_;
  /// Indexed by AreaId.
  std::vector<FeedSender> senders_;
  boost::circular_buffer<FeedTrip> recent_trips_;
  std::deque<TripSignal> trip_signals_;
  std::map<NodeId, ClockError> drifting_clocks_;
  Timestamp next_drift_update_;
  Timestamp next_deadline_;
};

}  // namespace wabp
