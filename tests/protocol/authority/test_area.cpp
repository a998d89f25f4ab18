#include "protocol/authority/test_area.hpp"

#include <gtest/gtest.h>

#include "protocol/authority/watchdog.hpp"

namespace wabp {
namespace {

NodeId to_node_id(std::size_t node) { return static_cast<NodeId>(node); }

KeyRing make_pairwise_keys(std::size_t node, const NodeIndexes& peers) {
  KeyRing keys;
  for (const std::size_t peer : peers) {
    if (peer != node) {
      keys.push_back({to_node_id(peer), std::bit_cast<Key>(std::array{std::min(node, peer), std::max(node, peer)})});
    }
  }
  return keys;
}

}  // namespace

struct TestArea::TestWatchdog {
  TestWatchdog(const AreaConfig& area, const TagAuthenticator& authenticator, MessageSender& sender)
      : watchdog(area, page, authenticator, sender) {}

  WatchdogPage page;
  Watchdog watchdog;
};

struct TestArea::TestNode : MessageSender {
  TestNode(TestArea& test_area, std::size_t node)
      : area(test_area), index(node), authenticator(to_node_id(node), make_pairwise_keys(node, area.get_nodes())) {}

  Timestamp send_message(NodeId destination, const Message& message, Timestamp now) override {
    EXPECT_LE(get_encoded_size(message), kMaxPayloadSize);
    if (area.drops_peer_grant_requests && std::holds_alternative<PeerGrantRequest>(message)) {
      return now;
    }
    if (const auto* grant = std::get_if<Grant>(&message)) {
      area.causes_.emplace(grant->epoch, grant->cause);
    } else if (const auto* bid = std::get_if<Bid>(&message); bid != nullptr && bid->holds_authority) {
      area.claim_ends_[bid->epoch] = bid->held_until - clock_error;
    } else if (const auto* peer_grant = std::get_if<PeerGrant>(&message)) {
      area.retirements_.emplace(peer_grant->retired_epoch, peer_grant->from);
      Timestamp& grant_end = area.peer_grant_ends_[peer_grant->retired_epoch];
      grant_end = std::max(grant_end, peer_grant->until);
    }
    std::visit([&](const auto& alternative) { send_alternative(destination, alternative); }, message);
    return now;
  }

  template <class T>
  void send_alternative(NodeId destination, const T& message) {
    if constexpr (AlternativeOf<T, AuthorityMessage>) {
      AuthorityMessage sent = message;
      if (area.alter_message) {
        area.alter_message(index, sent);
      }
      area.send_delivery(*this, to_underlying(destination), [sent](TestNode& receiver, const Envelope& envelope) {
        receiver.visit_role([&](auto& role) { role.on_message(envelope, sent, receiver.read_clock()); });
      });
    }
  }

  template <class Visitor>
  void visit_role(Visitor visitor) {
    if (master) {
      visitor(*master);
    } else if (substation) {
      visitor(*substation);
    }
  }

  Timestamp read_clock() const { return area.now_ + clock_error + clock_offset; }

  /// Returns whether a peer grant has ended `epoch`, so that witnesses' grants for it can release no decision at this
  /// substation, except one of the grantee while every later epoch is also its own.
  bool is_superseded(Epoch epoch) const {
    const NodeId owner = get_epoch_master(area.config_, epoch);
    const bool is_staged = staged_epochs.contains(owner) && staged_epochs.at(owner) == epoch;
    const bool owns_later_epochs = area.owns_later_epochs(epoch);
    return std::any_of(area.retirements_.lower_bound(epoch), area.retirements_.end(), [&](const auto& retirement) {
      const bool is_grantee = get_epoch_master(area.config_, retirement.first) != owner;
      return area.now_ >= retirement.second && (!is_staged || (is_grantee && owns_later_epochs));
    });
  }

  /// A peer grant permits all of the grantee's epochs above its floor. Returns the latest started epoch if this
  /// substation permits it too and authority has not left the master of `held_epoch`; otherwise `held_epoch`.
  Epoch resolve_peer_granted_epoch(Epoch held_epoch) const {
    const Epoch latest_epoch = area.get_latest_epoch();
    const bool is_same_grant = latest_epoch > held_epoch && area.owns_later_epochs(held_epoch) &&
                               area.is_peer_granted(held_epoch) &&
                               substation->is_epoch_held(latest_epoch, read_clock());
    return is_same_grant ? latest_epoch : held_epoch;
  }

  std::optional<Epoch> find_held_epoch() const {
    if (substation) {
      for (auto granted = area.causes_.lower_bound(substation->get_current_epoch()); granted != area.causes_.end();
           ++granted) {
        if (substation->is_epoch_held(granted->first, read_clock()) && !is_superseded(granted->first)) {
          return resolve_peer_granted_epoch(granted->first);
        }
      }
    }
    return master ? master->get_held_epoch(read_clock()) : std::nullopt;
  }

  TestArea& area;
  std::size_t index;
  TagAuthenticator authenticator;
  std::shared_ptr<TestWatchdog> watchdog;
  std::unique_ptr<MasterAuthority> master;
  std::shared_ptr<TestWatchdog> frozen_watchdog;
  std::unique_ptr<MasterAuthority> frozen_master;
  std::optional<SubstationAuthority> substation;
  std::vector<std::pair<Envelope, Delivery>> receive_queue;
  std::map<NodeId, Epoch> staged_epochs;
  Duration clock_error{};
  Duration clock_offset{};
  Timestamp paused_until;
  Timestamp timer_at = kNever;
};

TestArea::TestArea(std::size_t substation_count, Duration delay, std::uint64_t seed) : random_(seed) {
  const std::size_t witness_count = std::min(kMaxWitnesses, (substation_count - 1) | 1U);
  config_.masters = {to_node_id(substation_count), to_node_id(substation_count + 1)};
  for (std::size_t node = 0; node < substation_count + 2; ++node) {
    node_indexes_.push_back(node);
    config_.substations.push_back(to_node_id(node));
  }
  config_.substations.resize(substation_count);
  config_.witnesses = config_.substations;
  config_.witnesses.resize(witness_count);
  paths_.assign(node_indexes_.size(), std::vector(node_indexes_.size(), Path{delay}));
  for (const std::size_t node : node_indexes_) {
    nodes_.push_back(std::make_unique<TestNode>(*this, node));
    restart_node(node);
  }
}

TestArea::~TestArea() = default;

void TestArea::run_for(Duration duration) {
  const Timestamp end = now_ + duration;
  while (!events_.empty() && events_.begin()->first <= end && !testing::Test::HasFatalFailure()) {
    const auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped()();
  }
  now_ = end;
}

void TestArea::restart_node(std::size_t node) {
  kill_node(node);
  TestNode& target = *nodes_[node];
  target.clock_error =
      from_milliseconds(to_milliseconds(config_.authority.clock_error_bound) * random_.draw_uniform(-1));
  if (node < get_primary()) {
    target.substation.emplace(config_, to_node_id(node), target.authenticator, target, target.read_clock());
  } else {
    target.master =
        std::make_unique<MasterAuthority>(config_, to_node_id(node), target.authenticator, target, target.read_clock());
    if (has_watchdogs_) {
      target.watchdog = std::make_shared<TestWatchdog>(config_, target.authenticator, target);
      target.master->attach_watchdog(target.watchdog->page);
      poll_watchdog(target, target.watchdog);
    }
  }
  pause_node(node, {});
}

void TestArea::enable_watchdogs() {
  has_watchdogs_ = true;
  restart_node(get_primary());
  restart_node(get_secondary());
}

void TestArea::poll_watchdog(TestNode& node, const std::shared_ptr<TestWatchdog>& watchdog) {
  if (node.frozen_watchdog == watchdog ||
      watchdog->watchdog.poll_master({node.read_clock(), now_.time_since_epoch()}, node.watchdog != watchdog)) {
    events_.emplace(now_ + watchdog->watchdog.get_poll_interval(),
                    [this, &node, watchdog] { poll_watchdog(node, watchdog); });
  }
}

void TestArea::kill_node(std::size_t node) {
  nodes_[node]->master.reset();
  nodes_[node]->watchdog.reset();
  nodes_[node]->substation.reset();
  nodes_[node]->receive_queue.clear();
}

void TestArea::swap_processes(std::size_t master) {
  TestNode& target = *nodes_[master];
  std::swap(target.master, target.frozen_master);
  std::swap(target.watchdog, target.frozen_watchdog);
  target.receive_queue.clear();
  if (!target.master) {
    restart_node(master);
  }
}

void TestArea::stop_frozen_process(std::size_t master) {
  TestNode& target = *nodes_[master];
  target.frozen_master->renew_watchdog_lease(target.read_clock(), true);
  target.frozen_master.reset();
  target.frozen_watchdog.reset();
}

void TestArea::pause_node(std::size_t node, Duration duration) {
  nodes_[node]->paused_until = now_ + duration;
  events_.emplace(now_ + duration, [this, node] { run_node(*nodes_[node]); });
}

void TestArea::set_clock_offset(std::size_t node, Duration offset) {
  TestNode& target = *nodes_[node];
  if (std::exchange(target.clock_offset, offset) != offset) {
    target.visit_role([&](auto& role) { role.on_clock_fault(target.read_clock()); });
    run_node(target);
  }
}

void TestArea::set_paths(const NodeIndexes& senders, const NodeIndexes& receivers, const Path& path) {
  for (const std::size_t sender : senders) {
    for (const std::size_t receiver : receivers) {
      paths_[sender][receiver] = path;
    }
  }
}

void TestArea::set_both_directions(const NodeIndexes& first, const NodeIndexes& second, const Path& path) {
  set_paths(first, second, path);
  set_paths(second, first, path);
}

std::optional<Duration> TestArea::run_decision(std::size_t target) {
  const Timestamp start = now_;
  const Timestamp deadline = start + config_.timing.command_deadline;
  executed_at_.reset();
  while (now_ < deadline) {
    send_decision(*nodes_[get_primary()], target, deadline);
    send_decision(*nodes_[get_secondary()], target, deadline);
    run_for(config_.timing.retransmit_interval);
  }
  nodes_[target]->staged_epochs.clear();
  return executed_at_ ? std::optional(*executed_at_ - start) : std::nullopt;
}

MasterAuthority& TestArea::get_master(std::size_t node) { return *nodes_[node]->master; }

SubstationAuthority& TestArea::get_substation(std::size_t node) { return nodes_[node]->substation.value(); }

bool TestArea::is_running(std::size_t node) const { return nodes_[node]->master || nodes_[node]->substation; }

std::optional<std::size_t> TestArea::find_holder() const {
  for (const std::size_t master : {get_primary(), get_secondary()}) {
    if (nodes_[master]->find_held_epoch()) {
      return master;
    }
  }
  return std::nullopt;
}

void TestArea::send_delivery(TestNode& sender, std::size_t receiver, const Delivery& delivery) {
  ++message_count_;
  const Path& path = paths_[sender.index][receiver];
  if (random_.draw_bernoulli(path.loss_probability)) {
    return;
  }
  const Duration delay = path.delay + from_milliseconds(random_.draw_uniform(0, to_milliseconds(path.jitter)));
  Envelope envelope{to_node_id(sender.index), sender.read_clock()};
  events_.emplace(now_ + delay, [this, receiver, delivery, envelope]() mutable {
    if (TestNode& node = *nodes_[receiver]; is_running(receiver)) {
      envelope.received_at = node.read_clock();
      node.receive_queue.emplace_back(envelope, delivery);
      run_node(node);
    }
  });
}

void TestArea::run_node(TestNode& node) {
  if (now_ < node.paused_until || !is_running(node.index)) {
    return;
  }
  if (node.watchdog) {
    node.master->renew_watchdog_lease(node.read_clock(), true);
  }
  for (const auto& [envelope, delivery] : std::exchange(node.receive_queue, {})) {
    if (node.master) {
      node.master->on_datagram(envelope.received_at, node.read_clock());
    }
    delivery(node, envelope);
  }
  const Timestamp time = node.read_clock();
  const bool is_clock_good = node.clock_offset == Duration{};
  Duration timeout = 16ms - now_.time_since_epoch() % 16ms;
  if (node.master) {
    node.master->on_timer(time, is_clock_good);
  } else {
    node.substation->on_timer(time, time, is_clock_good);
    release_decision(node);
    if (timeout == 16ms && node.timer_at == now_) {
      send_frames(node);
    }
  }
  check_epochs(node);
  node.visit_role([&](const auto& role) { timeout = std::min(timeout, role.get_next_deadline() - time); });
  ASSERT_GT(timeout, Duration{}) << "node " << node.index << " has a deadline in the past";
  if (std::exchange(node.timer_at, now_ + timeout) != now_ + timeout) {
    events_.emplace(node.timer_at, [this, &node] {
      if (node.timer_at == now_) {
        run_node(node);
      }
    });
  }
}

void TestArea::send_frames(TestNode& substation) {
  const Epoch epoch = substation.substation->get_current_epoch();
  for (const std::size_t master : {get_primary(), get_secondary()}) {
    send_delivery(substation, master,
                  [epoch](TestNode& node, const Envelope& envelope) { node.master->on_frame(envelope, epoch); });
  }
}

void TestArea::send_decision(TestNode& master, std::size_t target, Timestamp deadline) {
  if (!master.master || now_ < master.paused_until) {
    return;
  }
  const Timestamp time = master.read_clock();
  if (master.watchdog) {
    master.master->renew_watchdog_lease(time, true);
  }
  const Epoch epoch = master.master->get_bid_epoch();
  const bool is_command = master.find_held_epoch().has_value();
  const EpochProof proof = master.master->get_proof(to_node_id(target), time);
  send_delivery(master, target, [=, this](TestNode& node, const Envelope& envelope) {
    if (now_ > deadline || executed_at_) {
      return;
    }
    if (!is_command) {
      node.staged_epochs[envelope.sender] = epoch;
    } else if (node.substation->verify_proof(epoch, proof, envelope.sent_at, node.read_clock())) {
      executed_at_ = now_;
    }
  });
  if (!is_command) {
    EXPECT_TRUE(master.master->commit_until(deadline));
    master.master->on_decision_staged(to_node_id(target), deadline, time);
    run_node(master);
  }
}

void TestArea::release_decision(TestNode& substation) {
  for (const auto& [master, epoch] : substation.staged_epochs) {
    if (!executed_at_ && substation.substation->adopt_held_epoch(epoch, substation.read_clock())) {
      executed_at_ = now_;
      check_release(substation, epoch);
    }
  }
}

bool TestArea::owns_later_epochs(Epoch epoch) const {
  return std::ranges::all_of(epoch_starts_, [&](const EpochStart& start) {
    return start.epoch <= epoch || get_master_index(start.epoch) == get_master_index(epoch);
  });
}

bool TestArea::is_peer_granted(Epoch epoch) const {
  return std::any_of(retirements_.begin(), retirements_.lower_bound(epoch), [&](const auto& retirement) {
    return get_master_index(retirement.first) != get_master_index(epoch) && retirement.second <= now_ &&
           now_ < peer_grant_ends_.at(retirement.first);
  });
}

void TestArea::check_release(const TestNode& substation, Epoch epoch) {
  const std::size_t master_index = get_master_index(epoch);
  ASSERT_TRUE(owns_later_epochs(epoch)) << "at node " << substation.index;
  ASSERT_GT(epoch, released_epochs_[1 - master_index]) << "at node " << substation.index;
  for (const auto& other : nodes_) {
    ASSERT_EQ(get_master_index(other->find_held_epoch().value_or(epoch)), master_index) << "at node " << other->index;
  }
  released_epochs_[master_index] = std::max(released_epochs_[master_index], epoch);
}

void TestArea::check_epochs(const TestNode& node) {
  const std::optional<Epoch> epoch = node.find_held_epoch();
  if (!epoch) {
    return;
  }
  ASSERT_GT(*epoch, released_epochs_[1 - get_master_index(*epoch)]) << "at node " << node.index;
  const Epoch highest_epoch = get_latest_epoch();
  if (epoch == highest_epoch) {
    return;
  }
  ASSERT_GT(*epoch, highest_epoch) << "at node " << node.index;
  const Duration gap = now_ - claim_ends_[highest_epoch];
  ASSERT_GE(gap, Duration{}) << "at node " << node.index;
  epoch_starts_.push_back({*epoch, now_, gap, causes_[*epoch]});
  for (const auto& other : nodes_) {
    ASSERT_GE(other->find_held_epoch().value_or(*epoch), *epoch) << "at node " << other->index;
  }
}

}  // namespace wabp
