#![no_main]

use handoff_fuzz::application::{check_application, list_seeds};

handoff_fuzz::define_target!(check_application, list_seeds);
