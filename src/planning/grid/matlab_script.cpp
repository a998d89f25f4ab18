#include "planning/grid/matlab_script.hpp"

#include <fmt/core.h>
#include <algorithm>
#include <cmath>
#include <numbers>
#include <sstream>
#include <utility>

#include "planning/grid/matlab_lexer.hpp"

namespace wabp {
namespace {

using Constants = std::vector<std::pair<std::string, double>>;

/// Returns the outputs of one of MATPOWER's index functions in order, or nothing for another name.
Constants get_index_constants(std::string_view function_name) {
  static const std::map<std::string_view, const char*> kDefinitions{
      {"idx_bus",
       "PQ 1 PV 2 REF 3 NONE 4 BUS_I 1 BUS_TYPE 2 PD 3 QD 4 GS 5 BS 6 BUS_AREA 7 VM 8 VA 9 BASE_KV 10 ZONE 11 VMAX 12 "
       "VMIN 13 LAM_P 14 LAM_Q 15 MU_VMAX 16 MU_VMIN 17"},
      {"idx_brch",
       "F_BUS 1 T_BUS 2 BR_R 3 BR_X 4 BR_B 5 RATE_A 6 RATE_B 7 RATE_C 8 TAP 9 SHIFT 10 BR_STATUS 11 PF 14 QF 15 PT 16 "
       "QT 17 MU_SF 18 MU_ST 19 ANGMIN 12 ANGMAX 13 MU_ANGMIN 20 MU_ANGMAX 21"},
      {"idx_gen",
       "GEN_BUS 1 PG 2 QG 3 QMAX 4 QMIN 5 VG 6 MBASE 7 GEN_STATUS 8 PMAX 9 PMIN 10 MU_PMAX 22 MU_PMIN 23 MU_QMAX 24 "
       "MU_QMIN 25 PC1 11 PC2 12 QC1MIN 13 QC1MAX 14 QC2MIN 15 QC2MAX 16 RAMP_AGC 17 RAMP_10 18 RAMP_30 19 RAMP_Q 20 "
       "APF 21"},
      {"idx_cost", "PW_LINEAR 1 POLYNOMIAL 2 MODEL 1 STARTUP 2 SHUTDOWN 3 NCOST 4 COST 5"}};
  Constants constants;
  std::istringstream stream(kDefinitions.contains(function_name) ? kDefinitions.at(function_name) : "");
  for (Constants::value_type constant; stream >> constant.first >> constant.second;) {
    constants.push_back(constant);
  }
  return constants;
}

// NOLINTBEGIN(misc-no-recursion): recursive descent, limited to kMaxDepth
class MatlabInterpreter {
 public:
  MatlabInterpreter(std::string_view source, const std::string& file_name) : lexer_(source, file_name) {
    define_constants({{"pi", std::numbers::pi}, {"Inf", INFINITY}, {"inf", INFINITY}, {"NaN", NAN}, {"nan", NAN}});
  }

  MatlabWorkspace run_script() {
    try {
      while (lexer_.peek_token().kind != MatlabTokenKind::end_of_file && !lexer_.is_at("return")) {
        if (!is_at_statement_end()) {
          run_statement();
        }
        if (!is_at_statement_end()) {
          lexer_.throw_unexpected_token("the end of the statement");
        }
        lexer_.take_token();
      }
    } catch (const std::invalid_argument& error) {
      lexer_.throw_error(error.what());
    }
    return std::move(workspace_);
  }

 private:
  static constexpr int kMaxDepth = 50;

  [[nodiscard]] bool is_at_statement_end() const {
    return lexer_.is_at("\n") || lexer_.is_at(";") || lexer_.is_at(",") ||
           lexer_.peek_token().kind == MatlabTokenKind::end_of_file;
  }

  void define_constants(const Constants& constants) {
    for (const auto& [name, value] : constants) {
      workspace_.variables[name] = make_scalar(value);
    }
  }

  std::string take_name(std::string_view expected) {
    if (lexer_.peek_token().kind != MatlabTokenKind::name) {
      lexer_.throw_unexpected_token(expected);
    }
    return lexer_.take_token().text;
  }

  std::vector<std::string> take_names_until(std::string_view closing_symbol) {
    std::vector<std::string> names;
    while (!lexer_.accept_token(closing_symbol)) {
      names.push_back(lexer_.accept_token("~") ? "~" : take_name("a variable"));
      lexer_.accept_token(",");
    }
    return names;
  }

  MatlabMatrix& get_variable(const std::string& name) {
    const auto variable = workspace_.variables.find(name);
    if (variable == workspace_.variables.end()) {
      lexer_.throw_error(fmt::format(
          "\"{}\" is not a number, a variable or a supported function; MATPOWER's savecase writes plain data", name));
    }
    return variable->second;
  }

  void run_statement() {
    if (lexer_.accept_token("function")) {
      read_function_header();
    } else if (lexer_.accept_token("define_constants")) {
      for (const char* function_name : {"idx_bus", "idx_brch", "idx_gen", "idx_cost"}) {
        define_constants(get_index_constants(function_name));
      }
    } else if (lexer_.accept_token("[")) {
      run_index_assignment();
    } else if (!lexer_.accept_token("end") && !lexer_.accept_token("endfunction")) {
      run_assignment();
    }
  }

  void read_function_header() {
    if (std::exchange(has_function_, true)) {
      lexer_.throw_error("a second function in the file is not supported");
    }
    if (lexer_.accept_token("[")) {
      const std::vector<std::string> names = take_names_until("]");
      workspace_.output_name = names.size() == 1 ? names[0] : "";
    } else {
      workspace_.output_name = take_name("the function's output");
    }
    while (!lexer_.is_at("\n") && lexer_.peek_token().kind != MatlabTokenKind::end_of_file) {
      lexer_.take_token();
    }
  }

  void run_index_assignment() {
    const std::vector<std::string> names = take_names_until("]");
    lexer_.expect_token("=");
    const std::string function_name = take_name("idx_bus, idx_brch, idx_gen or idx_cost");
    const Constants constants = get_index_constants(function_name);
    if (constants.size() < names.size()) {
      lexer_.throw_error(
          fmt::format("the function \"{}\" with {} outputs is not supported", function_name, names.size()));
    }
    for (std::size_t index = 0; index < names.size(); ++index) {
      workspace_.variables[names[index]] = make_scalar(constants[index].second);
    }
  }

  void run_assignment() {
    const std::string name = take_name("a statement of a MATPOWER case");
    if (lexer_.accept_token("=")) {
      MatlabMatrix value = evaluate_expression(false);
      workspace_.variables[name] = std::move(value);
    } else if (lexer_.accept_token("(")) {
      MatlabMatrix& variable = get_variable(name);
      const MatlabSelection selection = evaluate_selection(variable);
      lexer_.expect_token("=");
      set_submatrix(variable, selection, evaluate_expression(false));
    } else {
      lexer_.throw_error(fmt::format(
          "the statement \"{}\" is not supported in a MATPOWER case; MATPOWER's savecase writes plain data", name));
    }
  }

  std::vector<std::size_t> evaluate_indices(std::size_t extent, std::string_view closing_symbol) {
    const auto last = static_cast<double>(extent);
    const MatlabMatrix outer_end = std::exchange(workspace_.variables["end"], make_scalar(last));
    const MatlabMatrix indices = lexer_.accept_token(":") ? make_range(1, last) : evaluate_expression(false);
    workspace_.variables["end"] = outer_end;
    lexer_.expect_token(closing_symbol);
    return convert_indices(indices, extent);
  }

  MatlabSelection evaluate_selection(const MatlabMatrix& matrix) {
    return {evaluate_indices(matrix.row_count, ","), evaluate_indices(matrix.column_count, ")")};
  }

  MatlabMatrix evaluate_expression(bool is_element) {
    const bool was_element = std::exchange(is_element_, is_element);
    MatlabMatrix value = evaluate_operators(1);
    if (lexer_.accept_token(":")) {
      value = make_range(get_scalar(value), get_scalar(evaluate_operators(1)));
    }
    is_element_ = was_element;
    return value;
  }

  /// Returns 0 if the next token is not a binary operator.
  [[nodiscard]] int get_precedence() const {
    const MatlabToken& token = lexer_.peek_token();
    if (lexer_.is_at("+") || lexer_.is_at("-")) {
      return is_element_ && token.has_space_before && !token.has_space_after ? 0 : 1;
    }
    if (lexer_.is_at("*") || lexer_.is_at("/") || lexer_.is_at(".*") || lexer_.is_at("./")) {
      return 2;
    }
    return lexer_.is_at("^") || lexer_.is_at(".^") ? 3 : 0;
  }

  MatlabMatrix evaluate_operators(int min_precedence) {
    if (++depth_ > kMaxDepth) {
      lexer_.throw_error(fmt::format("the expression is nested more than {} deep", kMaxDepth));
    }
    MatlabMatrix value = evaluate_operand();
    for (int precedence = get_precedence(); precedence >= min_precedence; precedence = get_precedence()) {
      const std::string symbol = lexer_.take_token().text;
      value = apply_operator(symbol, value, evaluate_operators(precedence + 1));
    }
    --depth_;
    return value;
  }

  MatlabMatrix evaluate_operand() {
    if (lexer_.peek_token().kind == MatlabTokenKind::number) {
      return make_scalar(lexer_.take_token().number);
    }
    if (lexer_.peek_token().kind == MatlabTokenKind::string) {
      return {.strings = {lexer_.take_token().text}};
    }
    if (lexer_.is_at("-") || lexer_.is_at("+")) {
      const std::string symbol = lexer_.take_token().text;
      return apply_operator(symbol, make_scalar(0), evaluate_operators(3));
    }
    if (lexer_.is_at("[") || lexer_.is_at("{")) {
      return evaluate_literal(lexer_.take_token().text == "[" ? "]" : "}");
    }
    return lexer_.is_at("(") ? evaluate_parentheses() : evaluate_name(take_name("a number"));
  }

  MatlabMatrix evaluate_parentheses() {
    lexer_.expect_token("(");
    MatlabMatrix value = evaluate_expression(false);
    lexer_.expect_token(")");
    return value;
  }

  MatlabMatrix evaluate_name(const std::string& name) {
    static const std::map<std::string_view, double (*)(double)> kFunctions{
        {"sqrt", std::sqrt}, {"abs", std::fabs},  {"exp", std::exp},   {"sin", std::sin},  {"cos", std::cos},
        {"tan", std::tan},   {"asin", std::asin}, {"acos", std::acos}, {"atan", std::atan}};
    if (kFunctions.contains(name) && !workspace_.variables.contains(name)) {
      MatlabMatrix value = evaluate_parentheses();
      std::ranges::transform(value.numbers, value.numbers.begin(), kFunctions.at(name));
      return value;
    }
    const MatlabMatrix variable = get_variable(name);
    const bool is_indexed = !(is_element_ && lexer_.peek_token().has_space_before) && lexer_.accept_token("(");
    return is_indexed ? get_submatrix(variable, evaluate_selection(variable)) : variable;
  }

  MatlabMatrix evaluate_literal(std::string_view closing_symbol) {
    MatlabMatrix matrix;
    do {
      MatlabMatrix row;
      const std::size_t line = lexer_.peek_token().line;
      while (!lexer_.is_at(";") && !lexer_.is_at("\n") && !lexer_.is_at(closing_symbol)) {
        append_columns(row, evaluate_expression(true));
        lexer_.accept_token(",");
      }
      append_row(matrix, row, line);
    } while (lexer_.take_token().text != closing_symbol);
    return matrix;
  }

  MatlabLexer lexer_;
  MatlabWorkspace workspace_;
  bool has_function_ = false;
  /// Whether the current expression is an element of a matrix literal, where a space can end it.
  bool is_element_ = false;
  int depth_ = 0;
};
// NOLINTEND(misc-no-recursion)

}  // namespace

MatlabWorkspace evaluate_matlab_script(std::string_view source, const std::string& file_name) {
  return MatlabInterpreter(source, file_name).run_script();
}

}  // namespace wabp
