#include "testbed/launcher/grid_client.hpp"

#include "testbed/launcher/control_messages.hpp"
#include "testbed/launcher/grid_processes.hpp"

namespace wabp {
namespace {

constexpr Duration kAbortCheckInterval = 20ms;

struct StartGridScenario {
  Timestamp time_zero;
};

struct FaultTerminalQuery {
  std::string fault_name;
  Duration at{};
};

struct FaultInceptionQuery {
  AreaId area{};
  Timestamp not_before;
};

struct GridAbort {
  Timestamp at;
};

/// A RunRecord is returned once GridFeed::finish_run() has completed it.
using GridRequest = std::variant<StartGridScenario, SetClockError, FaultTerminalQuery, FaultInceptionQuery, RunRecord>;
using GridReply = std::variant<GridAbort, std::optional<TerminalId>, std::optional<Timestamp>, RunRecord>;

struct GridRequestHandler {
  void operator()(const StartGridScenario& request) const { feed.start_scenario(request.time_zero); }
  void operator()(const SetClockError& request) const { feed.set_clock_error(request.node, request.error); }
  void operator()(const FaultTerminalQuery& query) const {
    channel.send_message(GridReply{feed.find_fault_terminal(query.fault_name, query.at)});
  }
  void operator()(const FaultInceptionQuery& query) const {
    channel.send_message(GridReply{feed.find_fault_inception(query.area, query.not_before)});
  }
  void operator()(RunRecord record) const {
    feed.finish_run(record);
    channel.send_message(GridReply{std::move(record)});
  }

  GridFeed& feed;
  ControlChannel& channel;
};

int serve_grid_feed(const RunSetup& setup, ControlChannel& channel) {
  GridFeed feed = start_grid_feed(setup);
  apply_scheduling(setup.coordinator_scheduling);
  for (std::optional<Timestamp> abort_time; !channel.is_closed();) {
    channel.wait_for_input(kAbortCheckInterval);
    channel.receive_messages<GridRequest>(GridRequestHandler{feed, channel});
    if (!abort_time && (abort_time = feed.get_abort_time())) {
      channel.send_message(GridReply{GridAbort{*abort_time}});
    }
  }
  return EXIT_SUCCESS;
}

}  // namespace

GridClient::GridClient(const RunSetup& setup, pid_t group_id)
    : worker_(WorkerProcess::fork_worker("wabp-sequencer", std::bind_front(serve_grid_feed, std::cref(setup)))) {
  ::setpgid(worker_.process.get_id(), group_id);
}

template <class Reply>
std::optional<Reply> GridClient::receive_replies() {
  std::optional<Reply> result;
  worker_.channel.receive_messages<GridReply>([&]<class Message>(const Message& message) {
    if constexpr (std::is_same_v<Message, GridAbort>) {
      abort_time_ = message.at;
    } else if constexpr (std::is_same_v<Message, Reply>) {
      result.emplace(message);
    }
  });
  if (worker_.channel.is_closed()) {
    throw std::runtime_error("the grid simulator's sequencer " + describe_wait_status(worker_.process.wait_for_exit()));
  }
  return result;
}

template <class Reply, class Request>
Reply GridClient::send_and_wait(const Request& request) {
  worker_.channel.send_message(GridRequest{request});
  while (true) {
    worker_.channel.wait_for_input(1s);
    if (std::optional<Reply> reply = receive_replies<Reply>()) {
      return std::move(*reply);
    }
  }
}

void GridClient::start_scenario(Timestamp time_zero) {
  worker_.channel.send_message(GridRequest{StartGridScenario{time_zero}});
}

void GridClient::set_clock_error(NodeId substation, const ClockError& error) {
  worker_.channel.send_message(GridRequest{SetClockError{substation, error}});
}

void GridClient::receive_reports() { receive_replies<GridAbort>(); }

std::optional<TerminalId> GridClient::find_fault_terminal(std::string_view fault_name, Duration at) {
  return send_and_wait<std::optional<TerminalId>>(FaultTerminalQuery{std::string(fault_name), at});
}

std::optional<Timestamp> GridClient::find_fault_inception(AreaId area, Timestamp not_before) {
  return send_and_wait<std::optional<Timestamp>>(FaultInceptionQuery{area, not_before});
}

void GridClient::finish_run(RunRecord& record) { record = send_and_wait<RunRecord>(record); }

}  // namespace wabp
