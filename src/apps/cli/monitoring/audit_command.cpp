#include "apps/cli/monitoring/common_options.hpp"
#include "operations/history/audit_trail.hpp"
#include "operations/monitor/text_output.hpp"

namespace wabp {
namespace {

struct AuditOptions {
  std::string path;
  bool is_json = false;
};

ExitStatus print_audit_trail(const AuditOptions& options) {
  const MasterClients masters = find_masters(options.path);
  MergedHistory history(get_history_sources(masters), PageQuery{});
  history.select_orders();
  OrderedJson orders = read_audit_trail(history);
  const RejectedOrders rejected_orders = read_rejected_orders(history);
  const OrderedJson& rejections = rejected_orders.descriptions;
  print_history_warnings(history);
  OrderedJson answer = {{"version", 1}};
  answer.update(describe_audit_completeness(history, rejected_orders));
  if (options.is_json) {
    answer.update({{"orders", orders}, {"rejected_orders", rejections}});
    fmt::print("{}\n", format_json(answer, 2));
    return report_unreadable_areas(history);
  }
  for (OrderedJson& order : orders) {
    OrderedJson& tests = order["trip_tests"];
    const auto passed_count =
        std::count_if(tests.begin(), tests.end(), [](const OrderedJson& test) { return test["result"] == "passed"; });
    tests = tests.empty() ? "" : fmt::format("{} of {} answers passed", passed_count, tests.size());
  }
  fmt::print("{}", orders.empty() ? "No orders.\n" : format_table(orders));
  if (!rejections.empty()) {
    fmt::print("\nRejected orders\n{}", format_table(rejections, {"time", "master", "client", "result", "omitted",
                                                                  "operator", "action", "scope", "target", "reason"}));
  }
  if (!answer["gaps"].empty()) {
    fmt::print("\nGaps, in which orders may be missing\n{}", format_table(answer["gaps"], {"area", "from", "until"}));
  }
  print_checked_range(history);
  return report_unreadable_areas(history);
}

CommandHandler configure_audit(CLI::App& parser) {
  const auto options = std::make_shared<AuditOptions>();
  add_deployment_option(parser, options->path);
  parser.add_flag("--json", options->is_json, "Print JSON, with the result of each trip test");
  return [options] { return print_audit_trail(*options); };
}

const CommandRegistration kAuditCommand("audit", "List the accepted and the rejected orders, newest first",
                                        configure_audit);

}  // namespace
}  // namespace wabp
