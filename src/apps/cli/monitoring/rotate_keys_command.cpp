#include <fmt/core.h>

#include "apps/cli/command.hpp"
#include "apps/cli/directory_change.hpp"
#include "operations/monitor/key_rotation.hpp"

namespace wabp {
namespace {

struct RotationOptions {
  std::string round;
  std::string directory;
  bool skips_deployment_check = false;
};

std::string_view describe_keys(RotationRound round, KeysInUse keys) {
  if (keys == KeysInUse::unknown) {
    return "An earlier release began this rotation, and did not record whether the keys in use are the new ones.";
  }
  if (round == RotationRound::remove) {
    return keys == KeysInUse::new_keys ? "That completes the rotation: only the new keys remain."
                                       : "The rotation is CANCELLED: no `swap` was in effect, so the new keys were "
                                         "dropped and the old ones stay.";
  }
  return keys == KeysInUse::new_keys ? "The nodes then send with the new keys."
                                     : "The nodes then send with the old keys.";
}

ExitStatus run_rotation_round(const RotationOptions& options) {
  const RotationRound round = options.round == "add"    ? RotationRound::add
                              : options.round == "swap" ? RotationRound::swap
                                                        : RotationRound::remove;
  DirectoryChange change(options.directory, "wabp rotate-keys " + options.round);
  if (!change.is_resumed()) {
    const RotationResult result =
        rotate_keys(options.directory, round, !options.skips_deployment_check, change.get_transaction());
    change.commit(fmt::format("Rewrote the key files of {} nodes. Apply them to every node{}.\n{}\n", result.node_count,
                              round == RotationRound::remove ? "" : " before the next round",
                              describe_keys(round, result.keys_in_use)));
  }
  return ExitStatus::success;
}

CommandHandler configure_rotation(CLI::App& parser) {
  const auto options = std::make_shared<RotationOptions>();
  parser
      .add_option("round", options->round,
                  "add: also accept new keys; swap: send with them; remove: drop the unused ones")
      ->required()
      ->check(CLI::IsMember({"add", "swap", "remove"}));
  parser.add_option("path", options->directory, "Output directory of plan")
      ->envname("WABP_DEPLOYMENT")
      ->default_val(".");
  parser.add_flag("--skip-deployment-check", options->skips_deployment_check,
                  "Do not ask the masters whether every node runs with the previous round's keys");
  return [options] { return run_rotation_round(*options); };
}

const CommandRegistration kRotationCommand("rotate-keys", "Write the nodes' key files for one round of a key rotation",
                                           configure_rotation);

}  // namespace
}  // namespace wabp
