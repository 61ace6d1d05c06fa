#![no_main]

use handoff_fuzz::store::{check_object, list_inputs};

handoff_fuzz::define_target!(check_object, list_inputs);
